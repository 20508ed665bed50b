//! A machine of the test's own: a process in new namespaces, with no way out to any other host.

use std::io::Write;
use std::os::fd::{BorrowedFd, RawFd};
use std::process::Command;

use parking_lot::Mutex;
use rustix::net::{Shutdown, SocketType, shutdown, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const INSIDE: &str = "GRANO_TEST_MACHINE";

/// Runs `test` in a copy of this process that has only loopback, and mounts of its own. Where namespaces are
/// not allowed it says that the test was skipped, or fails if `CI` is `true`.
pub fn on_own_machine(test: impl Future<Output = grano::Result<()>>) {
    if std::env::var_os(INSIDE).is_some() {
        limit_open_files(None);
        run("ip link set lo up");
        return crate::support::case(test);
    }
    // One test's thousand threads would leave another's host no CPU at all.
    static CORES: Mutex<()> = Mutex::new(());
    let _cores = CORES.lock();
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]).env("PATH", path());
        command
    };
    let thread = std::thread::current();
    let name = thread.name().expect("a test's thread has its name");
    if !unshare()
        .args(["sh", "-c", "ip link && nft list tables"])
        .output()
        .is_ok_and(|output| output.status.success())
    {
        let why = "it needs `unshare`, `ip`, `nft` and the right to make namespaces";
        assert!(std::env::var_os("CI").is_none_or(|ci| ci != "true"), "CI may skip no test: {why}");
        // Not `eprintln!`, which the test runner hides when a test passes.
        _ = std::io::stderr().write_all(format!("SKIPPED {name}: {why}\n").as_bytes());
        return;
    }
    let copy =
        unshare().arg(std::env::current_exe().unwrap()).args(["--exact", name]).env(INSIDE, "").output();
    let copy = copy.expect("`unshare` has just worked");
    let said = String::from_utf8_lossy(&[copy.stdout, copy.stderr].concat()).into_owned();
    assert!(copy.status.success() && said.contains("1 passed"), "{said}");
}

fn path() -> String {
    format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default())
}

/// Runs a shell command on the test's machine.
pub fn run(command: &str) {
    assert!(std::env::var_os(INSIDE).is_some(), "it would change the real machine");
    assert!(Command::new("sh").args(["-ec", command]).status().unwrap().success(), "`{command}` failed");
}

/// Sets the limit by which nodes that start from now on size their tables. `None` is the highest.
pub fn limit_open_files(limit: Option<u64>) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit.or(maximum), maximum }).unwrap();
}

/// Adds a rule to the firewall that every packet on the test's machine passes.
pub fn firewall(rule: &str) {
    run(&format!("nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'"));
}

/// Gives the test's machine its own version of a file.
pub fn replace_file(path: &str, text: &str) {
    run(&format!("file=$(mktemp); printf '{text}' >$file; mount --bind $file {path}; rm $file"));
}

fn each_socket(kind: SocketType, act: impl Fn(BorrowedFd<'_>)) {
    for entry in std::fs::read_dir("/proc/self/fd").unwrap() {
        let number: RawFd = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        // SAFETY: it is only passed to the kernel, which refuses one that has been closed.
        let socket = unsafe { BorrowedFd::borrow_raw(number) };
        if sockopt::socket_type(socket) == Ok(kind) {
            act(socket);
        }
    }
}

/// Gives the UDP sockets the buffers that they get where `rmem_max` and `wmem_max` are Linux's defaults.
pub fn use_stock_buffers() {
    each_socket(SocketType::DGRAM, |socket| {
        _ = sockopt::set_socket_recv_buffer_size(socket, 212_992);
        _ = sockopt::set_socket_send_buffer_size(socket, 212_992);
    });
}

/// Makes every node that has started refuse TCP.
pub fn refuse_tcp() {
    each_socket(SocketType::STREAM, |socket| {
        if sockopt::socket_acceptconn(socket) == Ok(true) {
            shutdown(socket, Shutdown::Read).unwrap();
        }
    });
}

/// One of the kernel's counters in `/proc/net/snmp`, such as `Udp` and `OutDatagrams`.
pub fn kernel_count(protocol: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string("/proc/net/snmp").unwrap();
    let mut lines = text.lines().filter(|line| line.starts_with(&format!("{protocol}:")));
    let mut counts = lines.next().unwrap().split(' ').zip(lines.next().unwrap().split(' '));
    counts.find(|(each, _)| *each == name).unwrap().1.parse().unwrap()
}
