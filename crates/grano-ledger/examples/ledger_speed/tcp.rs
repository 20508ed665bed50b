//! Just enough of a transport for the benchmark: plain TCP on loopback, one call at a time on each
//! pooled connection. A real one must authenticate its callers.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use grano_ledger::{BoxFuture, Ledger, Member, MemberId, Transport};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

type Connection = BufReader<TcpStream>;

pub struct Tcp {
    pub me: MemberId,
    pub idle: Arc<Mutex<HashMap<MemberId, Vec<Connection>>>>,
}

async fn send(connection: &mut Connection, bytes: &[u8]) -> io::Result<()> {
    connection.write_all(&[&(bytes.len() as u32).to_be_bytes(), bytes].concat()).await
}

async fn receive(connection: &mut Connection) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; connection.read_u32().await? as usize];
    connection.read_exact(&mut bytes).await.map(|_| bytes)
}

impl Transport for Tcp {
    fn call(&self, to: &Member, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
        let (me, to, idle) = (self.me, to.clone(), self.idle.clone());
        let call = async move {
            let pooled = idle.lock().unwrap().entry(to.id).or_default().pop();
            let mut connection = match pooled {
                Some(connection) => connection,
                None => {
                    let mut stream = TcpStream::connect(&to.hints[0]).await?;
                    stream.set_nodelay(true)?;
                    stream.write_all(&me.0).await?;
                    BufReader::new(stream)
                }
            };
            send(&mut connection, &request).await?;
            let reply = receive(&mut connection).await?;
            idle.lock().unwrap().entry(to.id).or_default().push(connection);
            io::Result::Ok(reply)
        };
        Box::pin(async { call.await.map_err(|error| error.to_string()) })
    }
}

/// Serves whichever ledger is in `slot`, so that a node keeps its port across restarts.
pub async fn serve(listener: TcpListener, slot: Arc<Mutex<Option<Ledger>>>) -> io::Result<()> {
    loop {
        tokio::spawn(serve_connection(listener.accept().await?.0, slot.clone()));
    }
}

async fn serve_connection(stream: TcpStream, slot: Arc<Mutex<Option<Ledger>>>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut connection, mut from) = (BufReader::new(stream), MemberId::default());
    connection.read_exact(&mut from.0).await?;
    loop {
        let request = receive(&mut connection).await?;
        let Some(ledger) = slot.lock().unwrap().clone() else { return Ok(()) };
        send(&mut connection, &ledger.handle(from, request).await).await?;
    }
}
