//! Streams of bytes, from and to files and sockets.

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::Stream;
use crate::{Error, Result};

/// A read is never ready at once, so each is a batch, and takes a round trip.
const READ_BYTES: usize = 512 << 10;

impl Stream<Bytes> {
    /// All that `reader` gives, such as a `tokio::fs::File`. If it fails, so does the stream.
    ///
    /// A pipe ends alike whether its writer finished or died. Feed a child's output through a channel, and end that by its exit status.
    pub fn from_reader(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::fixed(futures_util::stream::try_unfold(Box::pin(reader), async |mut reader| {
            let mut bytes = BytesMut::with_capacity(READ_BYTES);
            let count = reader.read_buf(&mut bytes).await.map_err(Error::failed)?;
            // A short read should not keep all that room.
            let bytes = if count < READ_BYTES { Bytes::copy_from_slice(&bytes) } else { bytes.freeze() };
            Ok((count > 0).then_some((bytes, reader)))
        }))
    }

    /// Writes all of it, flushes `writer`, and returns how many bytes there were.
    ///
    /// # Errors
    ///
    /// If the stream or the writer fails. A first part may have been written.
    pub async fn write_to(mut self, mut writer: impl AsyncWrite + Unpin) -> Result<u64> {
        let mut count = 0;
        while let Some(bytes) = self.next().await? {
            writer.write_all(&bytes).await.map_err(Error::failed)?;
            count += bytes.len() as u64;
        }
        writer.flush().await.map_err(Error::failed)?;
        Ok(count)
    }
}
