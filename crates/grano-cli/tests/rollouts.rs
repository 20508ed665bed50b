//! Bad releases are rolled out and back with `fleet restart` alone.
//!
//! The program is this test itself, as the release that the file `release` names. A harness would refuse its arguments.

#[expect(dead_code, reason = "the command's other tests use the rest")]
#[path = "cli/site.rs"]
mod site;

use std::process::{Command, ExitCode};

use grano_cli::App;
use site::{Site, eventually};

macro_rules! methods {
    () => {
        #[grano::object]
        impl Doc {
            pub fn append(&mut self, line: String) {
                self.lines.push(line.parse().unwrap());
            }

            pub fn count(&self) -> usize {
                self.lines.len()
            }

            pub fn crash(&self, text: String) {
                panic!("{text}");
            }
        }
    };
}

mod first {
    #[derive(Default, grano::Data)]
    pub struct Doc {
        lines: Vec<String>,
    }

    methods!();
}

/// Its new field has no default.
mod forgetful {
    #[derive(Default, grano::Data)]
    pub struct Doc {
        lines: Vec<String>,
        views: u64,
    }

    methods!();
}

/// Its migration takes each line for a number.
mod migrating {
    #[derive(grano::Data)]
    pub struct Earlier {
        lines: Vec<String>,
    }

    #[derive(Default, grano::Data)]
    #[data(version = 2, from = Earlier)]
    pub struct Doc {
        lines: Vec<u64>,
    }

    impl From<Earlier> for Doc {
        fn from(earlier: Earlier) -> Self {
            Self { lines: earlier.lines.iter().map(|line| line.parse().unwrap()).collect() }
        }
    }

    methods!();
}

fn running() -> Site {
    let mut site = Site::empty();
    site.run(&format!("init . -a {}", [0, 1, 2].map(|node| site.address(node)).join(","))).text();
    site.sh("printf first > release");
    for node in 0..3 {
        site.set(node, "metrics", &format!("{:?}", site.metrics_address(node)));
        site.set(node, "threads", "2");
        let mut program = Command::new(std::env::current_exe().unwrap());
        program.args(["node", "--supervised"]);
        site.start_as(program, node);
    }
    (0..3).for_each(|node| site.await_ready(node));
    site.furnish("node1", "bob", "doc", "plan");
    site.run("call plan.ticket append words").text();
    site
}

fn a_release_that_cannot_start_on_the_data_is_refused() {
    let site = running();
    site.sh("printf forgetful > release");
    let refusal = site.run("fleet restart --patience 20s").fails(1, "it goes on running");
    assert!(refusal.contains("Doc"), "{refusal}");
    site.await_ready(1);
}

fn a_bad_migration_is_rolled_back() {
    let site = running();
    site.sh("printf migrating > release");
    site.run("fleet restart --patience 10s").fails(1, "stopped after 0 nodes");
    eventually("it says why", || site.run("fleet status").text().contains("cannot be loaded"));
    site.sh("printf first > release");
    assert_eq!(site.run("fleet restart").text().trim(), "Restarted 3 nodes.");
    assert_eq!(site.run("call plan.ticket count").text().trim(), "1");
}

fn a_panics_text_forges_no_line_of_the_log() {
    let site = running();
    assert_ne!(site.run("call plan.ticket crash 'one\nforged'").code, 0);
    let log = site.read("node1.log");
    assert!(log.contains(r"one\nforged") && !log.contains("\nforged"), "{log}");
}

const TESTS: [(&str, fn()); 3] = [
    (
        "a_release_that_cannot_start_on_the_data_is_refused",
        a_release_that_cannot_start_on_the_data_is_refused,
    ),
    ("a_bad_migration_is_rolled_back", a_bad_migration_is_rolled_back),
    ("a_panics_text_forges_no_line_of_the_log", a_panics_text_forges_no_line_of_the_log),
];

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if arguments.first().is_some_and(|it| it == "node") {
        return match &*std::fs::read_to_string("release").unwrap() {
            "forgetful" => App::new().saved::<forgetful::Doc>("doc").run(),
            "migrating" => App::new().saved::<migrating::Doc>("doc").run(),
            _ => App::new().saved::<first::Doc>("doc").run(),
        };
    }
    let has = |flag: &str| arguments.iter().any(|it| it == flag);
    let filter = arguments.iter().find(|it| !it.starts_with('-') && !has("--list"));
    for (name, test) in TESTS.into_iter().filter(|(name, _)| filter.is_none_or(|it| name.contains(it))) {
        match (has("--ignored"), has("--list")) {
            (true, _) => {}
            (false, true) => println!("{name}: test"),
            (false, false) => test(),
        }
    }
    ExitCode::SUCCESS
}
