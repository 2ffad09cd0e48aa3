use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::*;
use crate::certificates::SERVER_NAME;
use crate::testing::{TestStudio, secured_pair};
use crate::tls::handshake::{accept, connect};

/// The other end is rustls's own record layer, as in earlier releases.
#[tokio::test]
async fn either_end_talks_to_rustls_across_key_updates_however_the_bytes_are_cut() {
    let tls = TestStudio::new().hub().tls().clone();
    for (is_client, pipe_bytes) in [(true, 777), (false, 777), (true, 1 << 20), (false, 1 << 20)] {
        let (near, far) = duplex(pipe_bytes);
        let (ours, mut theirs) = if is_client {
            let theirs = TlsAcceptor::from(Arc::new(tls.server.clone())).accept(far);
            let (ours, theirs) = tokio::join!(connect(near, tls.client.clone(), vec![]), theirs);
            (ours, TlsStream::from(theirs.unwrap()))
        } else {
            let name = SERVER_NAME.try_into().unwrap();
            let theirs = TlsConnector::from(tls.client.clone()).connect(name, far);
            let (ours, theirs) = tokio::join!(accept(near, tls.server.clone()), theirs);
            (ours, TlsStream::from(theirs.unwrap()))
        };
        let mut ours = ours.unwrap().stream;
        for length in [1, 16_383, 16_384, 16_385, 3_000_000, 5] {
            let mut data = vec![0; length];
            // It ends in zeros, which must not be taken for padding.
            blake3::Hasher::new().finalize_xof().fill(&mut data[..length / 2]);
            pass(&data, &mut ours, &mut theirs).await;
            match &mut theirs {
                TlsStream::Client(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
                TlsStream::Server(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            pass(&data, &mut theirs, &mut ours).await;
        }
        ours.shutdown().await.and(theirs.shutdown().await).unwrap();
        assert_eq!(
            (ours.read(&mut [0]).await.unwrap(), theirs.read(&mut [0]).await.unwrap()),
            (0, 0)
        );
    }
}

async fn pass(
    data: &[u8],
    from: &mut (impl AsyncWrite + Unpin),
    to: &mut (impl AsyncRead + Unpin),
) {
    let mut read = vec![0; data.len()];
    let writing = async { from.write_all(data).await.and(from.flush().await) };
    tokio::try_join!(writing, to.read_exact(&mut read)).unwrap();
    assert!(read == data);
}

/// Sends each text as a record, through `meddle`. Returns what is read before the first error.
async fn read_through(texts: &[&str], meddle: impl FnOnce(&mut Vec<Vec<u8>>)) -> String {
    let (mut sender, mut receiver) = secured_pair().await;
    let mut records = Vec::from_iter(texts.iter().map(|text| {
        sender.seal(ContentType::ApplicationData, text.as_bytes()).unwrap();
        std::mem::take(&mut sender.sealed)
    }));
    meddle(&mut records);
    sender.socket.write_all(&records.concat()).await.unwrap();
    drop(sender);
    let mut read = Vec::new();
    assert!(receiver.read_to_end(&mut read).await.is_err(), "it was cut short, unannounced");
    assert!(receiver.read(&mut [0; 64]).await.is_err(), "it read on after an error");
    String::from_utf8(read).unwrap()
}

#[tokio::test]
async fn nothing_is_read_from_a_record_that_was_changed_repeated_or_moved_nor_after_it() {
    let texts = ["one", "two", "three"];
    assert_eq!(read_through(&texts, |_| {}).await, "onetwothree");
    assert_eq!(read_through(&texts, |records| records.swap(1, 2)).await, "one");
    assert_eq!(read_through(&texts, |records| drop(records.remove(1))).await, "one");
    assert_eq!(read_through(&texts, |records| records[1] = records[0].clone()).await, "one");
    for byte in 0..25 {
        assert_eq!(read_through(&texts, |records| records[1][byte] ^= 1).await, "one");
    }
}

#[tokio::test]
async fn a_key_is_replaced_after_its_share_of_records() {
    let count_updates = |records: &mut Vec<Vec<u8>>| {
        assert_eq!(records.iter().filter(|record| record.len() > records[0].len()).count(), 2);
    };
    assert_eq!(read_through(&["a"; 120], count_updates).await, "a".repeat(120));
}
