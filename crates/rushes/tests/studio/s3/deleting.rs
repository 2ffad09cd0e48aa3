//! X4: providers that delete or list otherwise than Amazon does, played by a proxy on loopback.

use rushes_lab::studio::s3::{AT_ONCE, S3, Treatment};

use crate::support::*;

fn studio_over(s3: &S3) -> Studio {
    Studio::up(&Studio::spec(&[("soho", 1)]).over_s3(s3.proxy.address))
}

/// Saves a project, deletes it and purges it.
fn purge_a_project(studio: &Studio) -> anyhow::Result<String> {
    let author = studio.workstation("soho-1");
    author.write("show/plate.exr", random_bytes(1, 3 * MIB));
    author.rushes(&["sync", "--archived"]);
    author.shell("rm -r show");
    author.sync();
    studio.administer(&["admin", "purge", "show", "--now", "--yes"])
}

fn purges_every_block_despite(mut rule: impl FnMut(&str) -> Treatment + Send + 'static) {
    let s3 = S3::start().unwrap();
    s3.proxy.set_by_headers(move |head| match head.starts_with("DELETE /footage/v1/never") {
        // Amazon calls an absent object deleted, and not all do.
        true => Treatment::refusal(404, "NoSuchKey"),
        false => rule(head),
    });
    let studio = studio_over(&s3);
    purge_a_project(&studio).unwrap();
    let answered = s3.proxy.take_answered();
    let blocks = |method: &str| {
        let requests = answered.iter().filter_map(|it| it.request.strip_prefix(method));
        std::collections::BTreeSet::from_iter(requests.filter(|it| it.contains("/v1/blocks/")))
    };
    assert!(blocks("PUT").len() > 3);
    assert_eq!(blocks("DELETE"), blocks("PUT"));
    assert!(!studio.administer(&["admin", "status"]).unwrap().contains("deleted"));
}

#[test]
fn x4_blocks_are_deleted_singly_where_bulk_deletes_are_refused() {
    for status in [400, 405] {
        purges_every_block_despite(move |head| match head.starts_with("POST") {
            true => Treatment::refusal(status, "NotImplemented"),
            false => AT_ONCE,
        });
    }
}

#[test]
fn x4_so_they_are_where_checksums_are_refused() {
    purges_every_block_despite(|head| match head.contains("\nx-amz-checksum-") {
        true => Treatment::refusal(501, "NotImplemented"),
        false => AT_ONCE,
    });
}

#[test]
fn x4_a_bucket_that_refuses_every_deletion_is_reported_from_the_start_until_it_relents() {
    let s3 = S3::start().unwrap();
    s3.proxy.set(|request| match request.starts_with("POST") || request.starts_with("DELETE") {
        true => Treatment::refusal(403, "AccessDenied"),
        false => AT_ONCE,
    });
    let studio = studio_over(&s3);
    let status = || studio.administer(&["admin", "status"]).unwrap();
    let says = |words: &[&str]| {
        let status = status();
        words.iter().all(|it| status.contains(it))
    };
    wait_until("status says so", || says(&["nothing can be deleted", "AccessDenied"]));
    s3.proxy.set(|_| AT_ONCE);
    wait_until("status no longer does", || !says(&["nothing can be deleted"]));
}

#[test]
fn a_purge_fails_and_says_why_where_a_listing_cannot_be_continued() {
    let object = |number| {
        format!(
            "<Contents><Key>v1/blocks/00/{number:064x}</Key><Size>1</Size>\
             <LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>"
        )
    };
    // The first ignores `start-after`, and the second has no order to go on in.
    let pages: [String; 2] =
        [(0..1000).map(object).collect(), (0..1000).rev().map(object).collect()];
    for page in pages {
        let s3 = S3::start().unwrap();
        s3.proxy.set(move |request| match request.contains("prefix=v1%2Fblocks") {
            true => Treatment::Answer(200, format!("<ListBucketResult>{page}</ListBucketResult>")),
            false => AT_ONCE,
        });
        let failure = format!("{:#}", purge_a_project(&studio_over(&s3)).unwrap_err());
        assert!(failure.contains("start-after"), "{failure}");
    }
}
