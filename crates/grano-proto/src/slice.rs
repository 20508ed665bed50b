//! Work that grows with the data. It is done in slices, so that replies and hand-offs can pass it.

/// How much is left of one slice.
pub(crate) struct Slice(usize);

impl Slice {
    const ROWS: usize = 256;
    /// Someone who is told of a break also takes a job, and perhaps a task.
    const WAITER: usize = 8;

    pub fn new() -> Slice {
        Slice(Slice::ROWS)
    }

    pub fn take(&mut self, amount: usize) -> Result<(), Unfinished> {
        self.0 = self.0.checked_sub(amount).ok_or(Unfinished)?;
        Ok(())
    }

    /// Call it before each row.
    pub fn row(&mut self) -> Result<(), Unfinished> {
        self.take(1)
    }

    /// The same for a row that somebody waits on.
    pub fn waiter(&mut self) -> Result<(), Unfinished> {
        self.take(Slice::WAITER)
    }
}

/// The slice is used up, and the same work must be asked for again.
pub(crate) struct Unfinished;
