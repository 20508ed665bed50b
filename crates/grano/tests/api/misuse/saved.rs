use grano::{Node, Ref, Result, This};

struct Account(u64);

#[grano::object]
impl Account {
    pub async fn transfer(&mut self, to: Ref<Account>, amount: u64) -> Result<()> {
        self.0 -= amount;
        to.deposit(amount).await
    }

    pub fn deposit(&mut self, amount: u64) {
        self.0 += amount;
    }
}

fn register() {
    Node::builder().saved::<Account>(); //~ one of its `async` methods takes `&self` or `&mut self`
}

fn post(to: grano::SavedRef<Account>, other: Ref<Account>, clock: Ref<Clock>) {
    Node::builder().saved::<Account>(); //~ saved_ref.post()
    to.post().transfer(other, 1); //~ no method named `transfer`
    clock.ring(); //~ no method named `ring`
}

struct Clock;

#[grano::object]
impl Clock {
    #[post]
    fn ring(&mut self) {}
}

struct Mixed;

#[grano::object]
impl Mixed {
    pub async fn leaves_it_free(this: &This<Self>) {}
    pub async fn keeps_it(&self) {} //~ take `this: &This<Self>` here too
}

struct Marked;

#[grano::object]
impl Marked {
    #[post] //~ `#[post]` is for a private method
    pub fn public(&mut self) {}

    #[post]
    async fn slow(this: &This<Self>) {} //~ a post takes effect in one turn
}

struct Misspelled;

#[grano::object]
impl Misspelled {
    pub fn not_async(this: &This<Self>) {} //~ `This` is for an `async fn`
    pub async fn owned(this: This<Self>) {} //~ write `this: &This<Self>`
}

#[derive(grano::Data)]
struct Locked {
    lines: std::sync::Mutex<Vec<u64>>, //~ cannot be sent or saved
}

#[derive(grano::Data)]
struct Counted {
    hits: std::sync::atomic::AtomicU64, //~ cannot be sent or saved
}

#[derive(grano::Data)]
struct Meter {
    #[serde(flatten)]
    shared: std::sync::Arc<std::sync::Mutex<Reading>>, //~ cannot be sent or saved
}

#[derive(grano::Data)]
struct Reading {
    value: u64,
}

#[derive(grano::Data)]
struct BehindSerde {
    #[data(serde)]
    shared: std::sync::Mutex<u64>, //~ cannot tell whether
}

struct Underived;

#[grano::object]
impl Underived {}

fn register_underived() {
    Node::builder().saved::<Underived>(); //~ it needs `#[derive(grano::Data)]`
}

#[derive(grano::Data)]
struct Open {
    rest: grano::Rest,
}

#[derive(grano::Data)]
struct Around {
    #[serde(flatten)]
    open: Open, //~ move the `Rest` to the outer struct
}

struct Keyed;

#[grano::object]
impl Keyed {
    pub fn look(&self, #[once] key: String) {} //~ `#[once]` is for a `&mut self` method
    pub fn twice(&mut self, #[once] one: String, #[once] two: String) {} //~ one `#[once]` parameter at most
}
