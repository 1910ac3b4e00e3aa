//! Finds which process made a loopback connection. All come from one address, so the kernel is
//! asked for the socket (sock_diag(7)), and `/proc` for who has it open. Neither needs any rights.

use std::{fs, net::SocketAddrV4};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const REQUEST_BYTES: u32 = 72;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const INODE_OFFSET: usize = 84;

/// What goes with the one of `pids` that connected from `from` to `to`.
pub fn find<T: Copy>(from: SocketAddrV4, to: SocketAddrV4, pids: &[(u32, T)]) -> Option<T> {
    let wanted = format!("socket:[{}]", inode(from, to)?);
    let has_it = |pid: u32| {
        let open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        open.flat_map(|entry| fs::read_link(entry.path()))
            .any(|link| link.as_os_str() == wanted.as_str())
    };
    pids.iter().find(|(pid, _)| has_it(*pid)).map(|&(_, owner)| owner)
}

fn inode(from: SocketAddrV4, to: SocketAddrV4) -> Option<u32> {
    let request = [
        // nlmsghdr
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        // inet_diag_req_v2, for a socket in any state
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &[0xff; 4],
        // inet_diag_sockid, on any interface and with no cookie
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &from.ip().octets(),
        &[0; 12],
        &to.ip().octets(),
        &[0; 16],
        &[0xff; 8],
    ];
    let (family, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let kernel = socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 512];
    recv(&kernel, &mut reply, RecvFlags::empty()).ok()?;
    let found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    reply[INODE_OFFSET..].first_chunk().filter(|_| found).copied().map(u32::from_ne_bytes)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn a_connection_is_traced_to_its_process() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let [from, to] = [stream.local_addr(), stream.peer_addr()]
            .map(|it| it.unwrap().to_string().parse().unwrap());
        assert_eq!(super::find(from, to, &[(1, 0), (std::process::id(), 1)]), Some(1));
    }
}
