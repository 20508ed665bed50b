//! How an async method that holds no turn reaches its object's state.

use futures_util::future::BoxFuture;
use grano_vat::Result;

/// An object's state, for an async method that takes `this: &This<Self>` in place of `self`.
///
/// The object takes other calls while such a method waits. The method reaches the state in short steps, each of
/// which has the object to itself.
///
/// ```
/// use grano::{Ref, Result, This};
///
/// struct Stock(u32);
///
/// #[grano::object]
/// impl Stock {
///     pub async fn copy_from(this: &This<Self>, other: Ref<Stock>) -> Result<()> {
///         let count = other.count().await?;
///         this.update(|stock| stock.0 = count).await
///     }
///
///     pub fn count(&self) -> u32 {
///         self.0
///     }
/// }
/// ```
///
/// A step is no message: a revocation, a full queue or a deadline does not keep it from running. If the method
/// begins with one, that comes before every later call.
///
/// If another call's panic is undone while a saved object's method waits, the method goes on and its changes stand. It may
/// have heard of the undone change, so its caller gets `Failed` in place of its answer. If an [`Unsaved`](crate::Unsaved)
/// field of the object holds more than data, as a channel does, the method's later steps and messages fail too.
pub struct This<O>(Box<dyn State<O>>);

/// The program's code, and how it wants the state.
pub(crate) enum Step<'a, O> {
    Read(Box<dyn FnOnce(&O) + Send + 'a>),
    Update(Box<dyn FnOnce(&mut O) + Send + 'a>),
}

pub(crate) trait State<O>: Send + Sync {
    fn take<'a>(&'a self, step: Step<'a, O>) -> BoxFuture<'a, Result<()>>;
}

impl<O> This<O> {
    /// Changes the state, all at once. For a saved object, it returns when the change is saved.
    ///
    /// Messages that `change` sends leave after that save, and only a [`Post`](crate::Post) outlasts a crash then.
    /// If it panics, a saved object is as it was before.
    /// This fails only if a saved object's change could not be saved, or the object was unloaded or has moved.
    pub async fn update<R: Send>(&self, change: impl FnOnce(&mut O) -> R + Send) -> Result<R> {
        let mut result = None;
        self.0.take(Step::Update(Box::new(|state| result = Some(change(state))))).await?;
        Ok(result.expect("the step has run"))
    }

    /// Looks at the state. For a saved object, it returns when all that `look` saw is saved.
    pub async fn read<R: Send>(&self, look: impl FnOnce(&O) -> R + Send) -> Result<R> {
        let mut result = None;
        self.0.take(Step::Read(Box::new(|state| result = Some(look(state))))).await?;
        Ok(result.expect("the step has run"))
    }

    pub(crate) fn new(state: impl State<O> + 'static) -> Self {
        Self(Box::new(state))
    }
}

impl<O> Step<'_, O> {
    pub fn run(self, state: &mut O) {
        match self {
            Self::Read(look) => look(state),
            Self::Update(change) => change(state),
        }
    }
}
