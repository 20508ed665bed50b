//! An object that hands out more of its kind, and can keep its callers waiting.

use std::sync::{Arc, Mutex};

use grano_vat::{Call, Cap, Gate, GateSpec, Method, Payload, Responder, Servant};

/// How many references `pages` returns.
pub const PAGES: usize = 500;
const METHODS: [&str; 9] = ["ping", "new", "pages", "poll", "keep", "give", "share", "large", "note"];

/// What the objects of one node have kept.
#[derive(Default)]
pub struct Shelf {
    pub polls: Vec<Responder>,
    pub references: Vec<Cap>,
    pub gates: Vec<Arc<Gate>>,
    /// The argument of each `note`, in the order of delivery.
    pub notes: Vec<u32>,
}

#[derive(Clone, Default)]
pub struct Doc(pub Arc<Mutex<Shelf>>);

pub fn note(mark: u32) -> Payload {
    Payload::of_bytes([&Payload::call("note").bytes[..], &mark.to_le_bytes()].concat())
}

pub fn keep(reference: &Cap) -> Payload {
    Payload { caps: [reference.clone()].into_iter().collect(), ..Payload::call("keep") }
}

impl Servant for Doc {
    fn method(&self, name: &str) -> Option<Method> {
        let index = METHODS.iter().position(|method| *method == name)? as u32;
        Some(Method { index, exclusive: false, is_async: false })
    }

    fn call(&self, Call { method, payload, responder }: Call) {
        let (new, shelf) = (|| Cap::new(Box::new(self.clone())), || self.0.lock().unwrap());
        let result = match METHODS[method as usize] {
            "new" => Payload::of_cap(new()),
            "pages" => Payload { caps: (0..PAGES).map(|_| new()).collect(), ..Payload::default() },
            "poll" => return shelf().polls.push(responder),
            "keep" => {
                shelf().references.extend(payload.caps);
                Payload::default()
            }
            "give" => Payload::of_cap(shelf().references.last().unwrap().clone()),
            "share" => {
                let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
                shelf().gates.push(gate.clone());
                Payload::of_cap(new().through(&gate).unwrap())
            }
            "large" => Payload::of_bytes(vec![0; 33 << 10]),
            "note" => {
                let mark = payload.split_call().unwrap().1.try_into().unwrap();
                shelf().notes.push(u32::from_le_bytes(mark));
                Payload::default()
            }
            _ => Payload::default(),
        };
        responder.reply(Ok(result));
    }
}
