//! A guarded argument in a message on a promise is not refused, if the promise settles where it is allowed.

use grano::Fallible;

use crate::stage::check;

pub async fn run() -> Fallible<()> {
    for seed in [5619, 48242] {
        let failure = grano_sim::run_sharing_seed(seed, false).err();
        check!(failure.is_none(), "{}", failure.unwrap());
    }
    Ok(())
}
