use grano::{Forward, Ref, Reply, Result};

struct Doc;

#[grano::object]
impl Doc {
    pub fn len(&self) -> usize {
        0
    }

    /// It hides only the short way to make a forward.
    pub fn forward(&self) {}
}

#[derive(grano::Trace)]
struct Facet(Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn plain(&self) -> Reply<usize> {
        self.0.len() //~ return a `Forward`
    }

    pub fn branches(&self, is_known: bool) -> Result<Reply<usize>> {
        if is_known {
            return Ok(self.0.len()); //~ write `Reply::later(
        }
        let reply = self.0.len(); //~ return a `Forward`
        Ok(if is_known { Reply::now(0) } else { reply })
    }

    fn ask(&self) -> Reply<usize> {
        self.0.len() //~ return a `Forward`
    }

    pub fn by_a_helper(&self) -> Reply<usize> {
        self.ask()
    }

    fn ask_later(&self) -> Reply<usize> {
        Reply::later(self.0.len())
    }

    pub fn own(&mut self) -> Reply<usize> {
        let reply = self.ask_later();
        reply
    }

    pub fn forwarded(&self) -> Forward<usize> {
        Ref::forward(&self.0).len()
    }
}

struct Counting(usize);

#[grano::object]
impl Counting {
    pub fn changes(&mut self) -> Forward<usize> { todo!() } //~ only a synchronous `&self` method
    pub async fn waits(&self) -> Forward<usize> { todo!() } //~ only a synchronous `&self` method
}
