//! Several releases of one application. To save build time they share a file: the text in `PROGRAM.release`,
//! read once at the start, says which of them this is.
#![allow(dead_code)]
use grano_cli::App;

macro_rules! doc_methods {
    () => {
        #[grano::object]
        impl Doc {
            pub fn append(&mut self, line: String) {
                self.lines.push(line.parse().unwrap())
            }
            pub fn count(&self) -> usize {
                self.lines.len()
            }
        }
    };
}
macro_rules! board { ($name:ident { $($fields:tt)* } { $($methods:tt)* }) => {
    #[derive(Default, grano::Data)]
    pub struct $name { title: String, $($fields)* }
    #[grano::object]
    impl $name {
        pub fn title(&self) -> &str { &self.title }
        pub fn set_title(&mut self, title: String) { self.title = title }
        $($methods)*
    }
} }

mod first {
    use std::time::Duration;
    #[derive(Default, grano::Data)]
    pub struct Doc {
        pub lines: Vec<String>,
    }
    doc_methods!();
    board!(Plain {} {});
    board!(Careful { rest: grano::Rest, } {});

    #[derive(Default, grano::Data)]
    pub struct Diary {
        rung: Vec<String>,
    }
    #[derive(grano::Data)]
    pub struct Reminder {
        text: String,
    }
    #[grano::object]
    impl Diary {
        pub fn remind(&mut self, seconds: u64, text: String) -> grano::Result<()> {
            grano::post::<Self>().ring(Reminder { text }).after(Duration::from_secs(seconds)).send()
        }
        #[post]
        fn ring(&mut self, reminder: Reminder) {
            self.rung.push(reminder.text)
        }
        pub fn rung(&self) -> &[String] {
            &self.rung
        }
    }
}

/// Its migration takes each line for a number.
mod migrating {
    #[derive(grano::Data)]
    pub struct DocV1 {
        lines: Vec<String>,
    }
    #[derive(Default, grano::Data)]
    #[data(version = 2, from = DocV1)]
    pub struct Doc {
        lines: Vec<u64>,
    }
    impl From<DocV1> for Doc {
        fn from(old: DocV1) -> Self {
            Self { lines: old.lines.iter().map(|line| line.parse().unwrap()).collect() }
        }
    }
    doc_methods!();
}

/// Its new field lacks `#[serde(default)]`.
mod forgetful {
    #[derive(Default, grano::Data)]
    pub struct Doc {
        lines: Vec<String>,
        views: u64,
    }
    doc_methods!();
}

/// It adds only fields whose default is empty.
mod additive {
    use grano::Table;
    board!(Plain { #[serde(default)] notes: Table<String, String>, } { pub fn note(&mut self, text: String) { self.notes.insert(text.clone(), text); } });
    board!(Careful { #[serde(default)] notes: Table<String, String>, rest: grano::Rest, } { pub fn note(&mut self, text: String) { self.notes.insert(text.clone(), text); } });
}

/// Its reminders, which only alarms store, have a new field that lacks `#[serde(default)]`.
mod urgent {
    #[derive(Default, grano::Data)]
    pub struct Diary {
        rung: Vec<String>,
    }
    #[derive(grano::Data)]
    pub struct Reminder {
        text: String,
        urgent: bool,
    }
    #[grano::object]
    impl Diary {
        #[post]
        fn ring(&mut self, reminder: Reminder) {
            self.rung.push(reminder.text)
        }
        pub fn rung(&self) -> &[String] {
            &self.rung
        }
    }
}

fn main() -> std::process::ExitCode {
    let release = std::fs::read_to_string(std::env::args().next().unwrap() + ".release").unwrap_or_default();
    let app = match release.as_str() {
        "migrating" => App::new().saved::<migrating::Doc>("doc"),
        "forgetful" => App::new().saved::<forgetful::Doc>("doc"),
        _ => App::new().saved::<first::Doc>("doc"),
    };
    let app = match release.as_str() {
        "additive" => app.saved::<additive::Plain>("plain").saved::<additive::Careful>("careful"),
        _ => app.saved::<first::Plain>("plain").saved::<first::Careful>("careful"),
    };
    match release.as_str() {
        "urgent" => app.saved::<urgent::Diary>("diary").run(),
        _ => app.saved::<first::Diary>("diary").run(),
    }
}
