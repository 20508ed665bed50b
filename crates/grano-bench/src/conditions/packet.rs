//! The few header fields that the network reads or rewrites.

use std::net::Ipv4Addr;

/// Every packet on a device starts with a `virtio_net_hdr`, which describes its offloads.
pub const OFFLOAD_HEADER: usize = 10;
/// In that header's first byte: the checksum covers only the addresses so far, and nobody checks it.
const NEEDS_CHECKSUM: u8 = 1;
const IP_HEADER: usize = 20;
const TCP_HEADER: usize = 20;
const UDP_HEADER: usize = 8;

/// An IPv4 packet, after its offload header.
pub struct Packet(Box<[u8]>);

#[derive(Clone, Copy)]
pub struct Ports {
    pub source: u16,
    pub destination: u16,
}

impl Packet {
    /// `None` for anything else, such as the kernel's IPv6 router solicitations.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let header: &[u8; IP_HEADER] = bytes.get(OFFLOAD_HEADER..)?.first_chunk()?;
        (header[0] >> 4 == 4).then(|| Self(bytes.into()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn ip(&self) -> &[u8] {
        &self.0[OFFLOAD_HEADER..]
    }

    /// The length that an MTU limits.
    pub fn length(&self) -> usize {
        self.ip().len()
    }

    pub fn destination(&self) -> Ipv4Addr {
        let ip = self.ip();
        Ipv4Addr::new(ip[16], ip[17], ip[18], ip[19])
    }

    fn protocol(&self) -> i32 {
        self.ip()[9].into()
    }

    pub fn is_udp(&self) -> bool {
        self.protocol() == libc::IPPROTO_UDP
    }

    /// Where the header of `protocol` starts. Only a first fragment has one.
    fn header_of(&self, protocol: i32) -> Option<usize> {
        let ip = self.ip();
        let is_first = u16::from_be_bytes([ip[6], ip[7]]) & 0x1fff == 0;
        (self.protocol() == protocol && is_first).then(|| OFFLOAD_HEADER + usize::from(ip[0] & 15) * 4)
    }

    fn udp_header(&mut self) -> Option<&mut [[u8; 2]]> {
        let start = self.header_of(libc::IPPROTO_UDP)?;
        Some(self.0.get_mut(start..start + UDP_HEADER)?.as_chunks_mut().0)
    }

    /// Lets `translate` change a UDP datagram's ports. False if it refuses the datagram.
    pub fn translate_ports(&mut self, translate: impl FnOnce(Ports) -> Option<Ports>) -> bool {
        let has_checksum = self.0[0] & NEEDS_CHECKSUM == 0;
        let Some([source, destination, _, checksum]) = self.udp_header() else { return true };
        let ports =
            Ports { source: u16::from_be_bytes(*source), destination: u16::from_be_bytes(*destination) };
        let Some(ports) = translate(ports) else { return false };
        (*source, *destination) = (ports.source.to_be_bytes(), ports.destination.to_be_bytes());
        if has_checksum {
            // Over IPv4 this says that there is none.
            *checksum = [0; 2];
        }
        true
    }

    /// Lowers the segment size that a TCP handshake announces, as a tunnel's router does. Linux puts that
    /// option first, and always leaves TCP's checksum to the device.
    pub fn clamp_segment_size(&mut self, mtu: usize) {
        const SYN: u8 = 2;
        let Some(start) = self.header_of(libc::IPPROTO_TCP) else { return };
        let Some(header) = self.0.get_mut(start..start + TCP_HEADER + 4) else { return };
        if header[13] & SYN != 0
            && let [2, 4, size @ ..] = &mut header[TCP_HEADER..]
        {
            size.copy_from_slice(&((mtu - IP_HEADER - TCP_HEADER) as u16).to_be_bytes());
        }
    }
}
