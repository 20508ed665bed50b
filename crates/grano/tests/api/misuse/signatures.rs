struct Doc;

#[grano::object]
impl Doc {
    pub fn by_value(self) {} //~ take `&self` or `&mut self`
    pub fn generic<T>(&self, value: T) {} //~ name concrete types
    pub fn opaque(&self, value: impl ToString) {} //~ name a type that is `grano::Data`
    pub fn out_parameter(&self, into: &mut String) {} //~ return the new value
    pub fn ready(&self) {} //~ give it another name
    pub unsafe fn unchecked(&self) {} //~ cannot be `unsafe`
}

#[grano::object] //~ put `#[grano::object]` on the `impl` block
struct OnAStruct;

#[grano::object(name = "other")] //~ the only option is a list of roles
impl OnAStruct {}

#[grano::object(roles(viewer))]
trait Misspelt {
    #[role(veiwer)] //~ no role `veiwer` is declared
    fn read(&self);
}

#[grano::object(roles(viewer < editor, editor < viewer))] //~ this puts a role above itself
trait Circular {}

#[grano::object]
trait Generic<T> {} //~ write one trait for each concrete type

#[grano::object]
trait Store {
    type Key; //~ move this to the type
    fn copy(&self) -> grano::Ref<Self>; //~ write `dyn Store`
}

#[derive(grano::Trace)]
struct Typo(#[trace(ignore)] u8); //~ the only option is `#[trace(skip)]`
