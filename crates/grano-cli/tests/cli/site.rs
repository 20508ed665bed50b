//! A folder of nodes, and the commands that are run in it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use grano::{Node, NodeBuilder, SecretKey};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const GRANO: &str = env!("CARGO_BIN_EXE_grano");

pub struct Site {
    folder: tempfile::TempDir,
    /// A loopback address of this site's own, so that tests never compete for ports.
    host: String,
    nodes: BTreeMap<usize, Child>,
}

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn text(self) -> String {
        assert_eq!(self.code, 0, "{}", self.stderr);
        String::from_utf8(self.stdout).unwrap()
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.text()).unwrap()
    }

    #[track_caller]
    pub fn fails(self, code: i32, saying: &str) -> String {
        assert!(self.code == code && self.stderr.contains(saying), "not {code} with {saying:?}: {self:?}");
        self.stderr
    }
}

impl Site {
    pub fn empty() -> Self {
        let [a, b, c, _] = getrandom::u32().unwrap().to_le_bytes().map(|byte| byte % 250 + 1);
        Self {
            folder: tempfile::tempdir().unwrap(),
            host: format!("127.{a}.{b}.{c}"),
            nodes: BTreeMap::new(),
        }
    }

    /// One node, or three or more that keep each other's ledgers, all serving.
    pub fn running(nodes: usize) -> Self {
        let mut site = Self::empty();
        let addresses: Vec<_> = (0..nodes).map(|index| site.address(index)).collect();
        site.run(&format!("init {} -a {}", if nodes == 1 { "node0" } else { "." }, addresses.join(",")))
            .text();
        for index in 0..nodes {
            site.set(index, "metrics", &format!("\"{}\"", site.metrics_address(index)));
            site.set(index, "threads", "2");
            site.start(index);
        }
        (0..nodes).for_each(|index| site.await_ready(index));
        site
    }

    pub fn address(&self, index: usize) -> String {
        format!("{}:{}", self.host, 7100 + index)
    }

    pub fn metrics_address(&self, index: usize) -> String {
        format!("{}:{}", self.host, 7200 + index)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Changes one key of a node's configuration.
    pub fn set(&self, index: usize, key: &str, value: &str) {
        let name = format!("node{index}/grano.toml");
        let mut config: toml_edit::DocumentMut = self.read(&name).parse().unwrap();
        config[key] = value.parse().unwrap();
        fs::write(self.path(&name), config.to_string()).unwrap();
    }

    /// `line` is split as a shell would. It is about node 0 unless it says otherwise.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(GRANO);
        command.args(shlex::split(line).unwrap());
        self.inside(command)
    }

    fn inside(&self, mut command: Command) -> Command {
        command.current_dir(self.folder.path());
        command.env("GRANO_CONFIG", "node0").env_remove("GRANO_ADMIN").env_remove("GRANO_LOG");
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        self.pipe(b"", line)
    }

    pub fn pipe(&self, input: &[u8], line: &str) -> Ran {
        let mut child = self.command(line).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        Ran { code: output.status.code().unwrap(), stdout: output.stdout, stderr }
    }

    /// Makes a tenant and an object on a node, and writes its ticket to NAME.ticket.
    pub fn furnish(&self, node: &str, tenant: &str, kind: &str, name: &str) {
        self.run(&format!("-c {node} tenant add {tenant}")).text();
        self.run(&format!("-c {node} object create {tenant} {kind} {name}")).text();
        self.run(&format!("-c {node} ticket mint {tenant} {kind} {name} --out {name}.ticket")).text();
    }

    pub fn start(&mut self, index: usize) {
        self.start_after("true", index);
    }

    /// Starts a node from a shell that has run `prelude`, such as a `ulimit`.
    pub fn start_after(&mut self, prelude: &str, index: usize) {
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(format!("{prelude} && exec \"$0\" node --supervised -c node{index}")).arg(GRANO);
        self.start_as(shell, index);
    }

    /// Starts a node with a command of the test's own.
    pub fn start_as(&mut self, program: Command, index: usize) {
        let log =
            File::options().create(true).append(true).open(self.path(&format!("node{index}.log"))).unwrap();
        let child =
            self.inside(program).env("GRANO_CONFIG", format!("node{index}")).stderr(log).spawn().unwrap();
        assert!(self.nodes.insert(index, child).is_none());
    }

    pub fn pid(&self, index: usize) -> Pid {
        Pid::from_child(&self.nodes[&index])
    }

    /// Waits for a node to end by itself. Its `stderr` is its whole log.
    pub fn await_exit(&mut self, index: usize) -> Ran {
        let mut status = None;
        eventually("the node exits", || {
            status = self.nodes.get_mut(&index).unwrap().try_wait().unwrap();
            status.is_some()
        });
        self.nodes.remove(&index);
        let stderr = self.read(&format!("node{index}.log"));
        Ran { code: status.unwrap().code().unwrap(), stdout: Vec::new(), stderr }
    }

    /// Ends what a stopped node keeps in its machine's memory.
    pub fn reboot(&self, index: usize) {
        let data = self.path(&format!("node{index}/data")).canonicalize().unwrap();
        for site in fs::read_dir(format!("/dev/shm/grano-{}", rustix::process::geteuid().as_raw())).unwrap() {
            let site = site.unwrap().path();
            if fs::read_link(site.join("folder")).is_ok_and(|folder| folder == data) {
                fs::remove_dir_all(site).unwrap();
            }
        }
    }

    /// Runs a line of shell.
    pub fn sh(&self, line: &str) {
        assert!(self.inside(Command::new("sh")).args(["-c", line]).status().unwrap().success(), "{line}");
    }

    /// Works on the folder of node 0, which is stopped, as a program with other types would.
    pub fn with_library(&self, builder: NodeBuilder, work: impl AsyncFnOnce(&Node) -> grano::Result<()>) {
        let seed = hex::decode(self.read("node0/node.key").trim()).unwrap();
        let key = SecretKey::from_seed(seed.try_into().unwrap());
        let builder = builder
            .threads(2)
            .key(key)
            .data_dir(self.path("node0/data"))
            .witness(self.path("node0/admin.witness"));
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let node = builder.listen(self.address(0)).await.unwrap();
            work(&node).await.unwrap();
            node.close().await;
        });
    }

    pub fn await_ready(&self, index: usize) {
        eventually("the node is ready", || {
            get(&self.metrics_address(index), "/readyz").is_some_and(|page| page.0 == 200)
        });
    }

    /// Waits until a node lacks only a reopened grant, which `/readyz` looks at last.
    pub fn await_closed_grants(&self, index: usize) {
        eventually("the node serves, with its grants closed", || {
            get(&self.metrics_address(index), "/readyz")
                .is_some_and(|page| page.0 == 503 && page.1.contains("every grant is closed"))
        });
    }

    pub fn stop(&mut self, index: usize, signal: Signal) {
        let mut child = self.nodes.remove(&index).unwrap();
        let status = signal_and_wait(&mut child, signal);
        assert!(status.success() || signal == Signal::KILL, "{status}");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for child in self.nodes.values_mut() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
        if std::thread::panicking() {
            let logs =
                (0..).map_while(|index| fs::read_to_string(self.path(&format!("node{index}.log"))).ok());
            logs.for_each(|log| eprintln!("---- a node's log\n{log}"));
        }
    }
}

pub fn signal_and_wait(child: &mut Child, signal: Signal) -> std::process::ExitStatus {
    // `wait` would close standard input, which also stops a supervised node.
    let _stdin = child.stdin.take();
    kill_process(Pid::from_child(child), signal).unwrap();
    child.wait().unwrap()
}

pub fn first_line(child: &mut Child) -> String {
    BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
}

/// The status and body of a page, if anything listens.
pub fn get(address: &str, path: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(address).ok()?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some((response.split(' ').nth(1)?.parse().ok()?, response.split_once("\r\n\r\n")?.1.to_owned()))
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came to be that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
