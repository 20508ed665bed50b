//! Versions of a program that take turns on one data folder, with one saved object.

use grano::{Fallible, Interface, Node, Ref, Savable};

/// Starts the version whose saved type is `T`, creates the object, and stops.
pub async fn create<T: Savable>(object: T) -> Fallible<()> {
    let node = start::<T>().await?;
    node.peer("carol").await?.create("it", object).await?;
    node.shutdown().await;
    Ok(())
}

/// Starts that version, uses the object, and stops. The inner error is that of the load or of the use.
pub async fn with<T, R>(work: impl AsyncFnOnce(Ref<T>) -> grano::Result<R>) -> Fallible<grano::Result<R>>
where
    T: Savable + Interface,
{
    let node = start::<T>().await?;
    let carol = node.peer("carol").await?;
    let outcome = async { work(carol.load::<T>("it").await?).await }.await;
    node.shutdown().await;
    Ok(outcome)
}

async fn start<T: Savable>() -> grano::Result<Node> {
    Node::builder().data_dir("data").saved::<T>().start().await
}
