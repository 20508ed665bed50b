//! Streams of bytes, from and to files and sockets.

use bytes::{Bytes, BytesMut};
use futures_util::TryFutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeek, AsyncSeekExt, AsyncWrite, AsyncWriteExt};

use super::Stream;
use crate::{Error, Result};

/// A read is never ready at once, so each is a batch, and takes a round trip.
const READ_BYTES: usize = 512 << 10;

impl Stream<Bytes> {
    /// The rest of a file, such as a `tokio::fs::File`. If reading fails, so does the stream.
    ///
    /// It also fails if the file is a pipe, which ends alike whether its writer finished or died. Feed a child's output
    /// through a channel, and end that by its exit status.
    pub fn from_file(file: impl AsyncRead + AsyncSeek + Send + 'static) -> Self {
        let opening = async move {
            let mut file = Box::pin(file);
            file.stream_position().await.map_err(|error| {
                Error::failed(format!(
                    "a pipe's end does not show that all has come, so give a file: {error}"
                ))
            })?;
            Ok(chunks(file))
        };
        Self::fixed(opening.try_flatten_stream())
    }

    /// All that `reader` gives. If it fails, so does the stream.
    ///
    /// Its end passes for the end of the data, even if it is a pipe or a socket whose writer has died halfway.
    pub fn from_reader_trusting_its_end(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::fixed(chunks(reader))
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

fn chunks(reader: impl AsyncRead + Send + 'static) -> impl futures_util::Stream<Item = Result<Bytes>> + Send {
    futures_util::stream::try_unfold(Box::pin(reader), async |mut reader| {
        let mut bytes = BytesMut::with_capacity(READ_BYTES);
        let count = reader.read_buf(&mut bytes).await.map_err(Error::failed)?;
        // A short read should not keep all that room.
        let bytes = if count < READ_BYTES { Bytes::copy_from_slice(&bytes) } else { bytes.freeze() };
        Ok((count > 0).then_some((bytes, reader)))
    })
}
