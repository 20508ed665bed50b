//! Nameservers on the test's own machine.

use std::net::UdpSocket;
use std::time::Duration;

use crate::machine::replace_file;

pub enum Answer {
    /// 127.0.0.n, after a delay.
    Loopback(u8, Duration),
    NoSuchName,
    Silence,
}

/// Makes the machine resolve names by `/etc/hosts` and these settings alone.
pub fn configure(resolv_conf: &str) {
    replace_file("/etc/nsswitch.conf", "hosts: files dns\n");
    replace_file("/etc/resolv.conf", resolv_conf);
}

pub fn serve(address: &str, answer: fn(&str) -> Answer) {
    let socket = UdpSocket::bind((address, 53)).unwrap();
    // A burst of questions must not push the one that matters out.
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
    std::thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, from)) = socket.recv_from(&mut query) {
            reply(&query, answer).map(|reply| socket.send_to(&reply, from));
        }
    });
}

fn reply(query: &[u8], answer: fn(&str) -> Answer) -> Option<Vec<u8>> {
    let (mut labels, mut at) = (Vec::new(), 12);
    while let length @ 1.. = usize::from(query[at]) {
        labels.push(str::from_utf8(&query[at + 1..][..length]).unwrap());
        at += 1 + length;
    }
    let (question, wants_ipv4) = (&query[12..at + 5], query[at + 2] == 1);
    let (code, record) = match answer(&labels.join(".")) {
        Answer::Loopback(host, delay) => {
            std::thread::sleep(delay);
            // The question's name, type A, class IN, 60 s, and four bytes.
            (0, wants_ipv4.then_some([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, host]))
        }
        Answer::NoSuchName => (3, None),
        Answer::Silence => return None,
    };
    let header = [query[0], query[1], 0x81, 0x80 | code, 0, 1, 0, record.is_some().into(), 0, 0, 0, 0];
    Some([&header, question, record.as_slice().as_flattened()].concat())
}
