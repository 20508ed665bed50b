//! A process may exit while its nodes are in a handshake.
//!
//! aws-lc frees its random number generator as the process exits, and aborts any thread that first
//! uses it afterwards. These tests hold an exiting process in that state while a handshake starts.

mod support;

use std::{env, process::Command, sync::Mutex, sync::mpsc, time::Duration};

use grano::{Any, Node};
use grano_ocapn::Config;
use support::{Doc, Party, listening};
use tokio::sync::oneshot;

const CHILD: &str = "GRANO_TEST_EXITING";

/// A call that waits to be made during the exit.
struct Late {
    start: oneshot::Sender<()>,
    ended: mpsc::Receiver<()>,
    patience: Duration,
}

static LATE: Mutex<Option<Late>> = Mutex::new(None);

/// A numbered destructor runs after the plain ones, such as aws-lc's.
#[used]
#[unsafe(link_section = ".fini_array.00200")]
static AFTER_OTHER_DESTRUCTORS: extern "C" fn() = {
    extern "C" fn let_the_handshake_run() {
        if let Some(Late { start, ended, patience }) = LATE.lock().unwrap().take() {
            start.send(()).unwrap();
            if ended.recv_timeout(patience).is_ok() {
                println!("the call was answered");
            }
        }
    }
    let_the_handshake_run
};

/// Runs this test again as a process of its own, and returns what that printed.
fn in_a_child(test: &str) -> Option<String> {
    if env::var_os(CHILD).is_some() {
        return None;
    }
    let mut child = Command::new(env::current_exe().unwrap());
    let output = child.args([test, "--exact", "--nocapture"]).env(CHILD, "1").output().unwrap();
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    Some(String::from_utf8(output.stdout).unwrap())
}

fn exit_during(patience: Duration, call: impl Future<Output = ()> + Send + 'static) -> ! {
    // As any other use of aws-lc in the program would, this gives it a generator to free.
    aws_lc_rs::rand::fill(&mut [0]).unwrap();
    let ((start, started), (end, ended)) = (oneshot::channel(), mpsc::channel());
    *LATE.lock().unwrap() = Some(Late { start, ended, patience });
    tokio::spawn(async move {
        started.await.unwrap();
        call.await;
        end.send(()).unwrap();
    });
    std::process::exit(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn native_and_plain_websocket_handshakes_never_use_aws_lcs_generator() {
    if let Some(output) = in_a_child("native_and_plain_websocket_handshakes_never_use_aws_lcs_generator") {
        return assert!(output.contains("the call was answered"), "{output}");
    }
    let (alice, carol) = (Party::start().await, Party::start().await);
    let doc = carol.peer.host(Doc::default());
    let grant = carol.peer.mint_for(&doc, "doc").outright().await.unwrap();
    exit_during(Duration::from_secs(60), async move {
        alice.peer.open::<Doc>(grant.ticket()).append("native").await.unwrap();
        alice.ocapn.open::<Doc>(&carol.ocapn.publish(&doc)).append("foreign").await.unwrap();
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_secure_websocket_handshake_does_not_abort_an_exiting_process() {
    if in_a_child("a_secure_websocket_handshake_does_not_abort_an_exiting_process").is_some() {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (folder.path().join("cert.pem"), folder.path().join("key.pem"));
    std::fs::write(&certificate, identity.cert.pem()).unwrap();
    std::fs::write(&key, identity.signing_key.serialize_pem()).unwrap();
    let server = Config { tls_certificate: Some(certificate.clone()), tls_key: Some(key), ..listening() };
    let carol = Party::with(Node::builder(), server).await;
    let alice = Party::with(Node::builder(), Config { tls_roots: Some(certificate), ..listening() }).await;
    drop(folder);
    exit_during(Duration::from_secs(1), async move {
        let doc = carol.peer.host(Doc::default());
        let _ = alice.ocapn.open::<Any>(&carol.ocapn.publish(&doc)).await;
    });
}
