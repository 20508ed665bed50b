//! Using objects from a shell.

use rustix::process::Signal;
use serde_json::json;

use crate::site::{Site, get};

#[test]
fn a_document_is_described_written_and_read_after_a_crash() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    assert!(site.run("describe plan.ticket").text().contains("append(line: String) -> u64\n    Adds a line"));
    assert_eq!(site.run("call plan.ticket append 'Ship on Friday.'").text(), "1\n");
    // Where the method takes text, these are text.
    for word in ["007", "@bob", "null", r#"'"quoted\ttab"'"#] {
        site.run(&format!("call plan.ticket append {word}")).text();
    }
    site.run("call plan.ticket append two words").fails(65, "Put quotes around");
    site.run("call plan.ticket append 'two\nlines'").fails(1, "line break");
    site.run("call plan.ticket erase").fails(65, "it has read, append");

    site.stop(0, Signal::KILL);
    site.start(0);
    site.await_ready(0);
    assert_eq!(
        site.run("call plan.ticket read --json").json(),
        "Ship on Friday.\n007\n@bob\nnull\nquoted\ttab\n"
    );
}

#[test]
fn tickets_work_however_they_are_pasted_and_never_show_in_errors_logs_or_metrics() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let ticket = site.read("plan.ticket").trim().to_owned();
    let (head, tail) = ticket.split_at(60);
    for pasted in [format!(" {ticket}\r\n"), format!("\u{feff}“{ticket}”"), format!("\"{head}\n  {tail}\"")]
    {
        site.run(&format!("call '{pasted}' append x")).text();
        site.pipe(pasted.as_bytes(), "call - append x").text();
    }
    assert_eq!(site.run("call @plan.ticket read").text(), "x\n".repeat(6));
    for (head, tail) in [3, 10].map(|at| ticket.split_at(at)) {
        site.run(&format!("call '{head}\n{tail}' read")).text();
    }

    let mut said = [
        site.run(&format!("call {} read", &ticket[..ticket.len() - 3])).fails(65, "damaged"),
        site.run(&format!("call {} read", &ticket[3..])).fails(65, "neither a file nor a ticket"),
        site.run(&format!("call plan.ticket {ticket}")).fails(65, "no method `<ticket>`"),
        site.run(&format!("call plan.ticket append {ticket}")).fails(65, "passed as a reference"),
        site.run(&format!("describe plan.ticket {ticket}")).fails(2, "unexpected argument"),
        site.run(&format!("tenant add {ticket}")).fails(65, "is not a ticket"),
        site.run(&format!("ticket list {ticket} --json")).fails(65, "\"bad_input\""),
    ]
    .concat();
    site.run("ticket revoke carol plan.ticket").text();
    said += &site.run("call plan.ticket read").fails(77, "cannot open the ticket");
    said += &(site.read("node0.log") + &get(&site.metrics_address(0), "/metrics").unwrap().1);
    assert!(said.contains("ticket revoked") && !said.contains(&ticket[60..100]), "{said}");
}

#[test]
fn a_share_keeps_bytes_exactly_and_a_folder_reaches_nothing_else() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.run("ticket mint carol folder files/reports --out reports.ticket").text();
    let content: Vec<u8> = (0..100_000u32).map(|n| (n * 7 % 256) as u8).collect();
    site.pipe(&content, "call reports.ticket put may/raw.bin @-").text();
    site.run(r#"call files.ticket put reports-private '{"$bytes":"AP8="}'"#).text();

    assert_eq!(site.run("call files.ticket get reports/may/raw.bin").stdout, content);
    assert_eq!(site.run("call files.ticket get reports-private --json").json(), json!({ "$bytes": "AP8=" }));
    assert_eq!(
        site.run("call reports.ticket list").json(),
        json!([{ "path": "may/raw.bin", "bytes": 100_000 }])
    );
    site.run("call reports.ticket get ../reports-private").fails(1, "none of them empty");
    site.run("call reports.ticket get reports-private").fails(1, "no such file");
}
