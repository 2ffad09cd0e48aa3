//! G2: a store that has been told nothing keeps to the collector's latest list.

use rushes_format::bars::{Bars, ObjectName, ended_path};

use super::*;

impl Rig {
    fn plant(&self, path: &str, bytes: &[u8]) {
        let path = self.folder.path().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }

    fn bar(&self, list: u64, names: &[ObjectName]) {
        let marks = Vec::from_iter(names.iter().map(|name| name.mark()));
        Bars::parts(list, &marks).for_each(|(path, bytes)| self.plant(&path, &bytes));
        self.plant(&ended_path(list - 1), &[]);
    }

    fn delete(&self, names: &[ObjectName]) {
        for name in names {
            std::fs::remove_file(self.folder.path().join(name.to_string())).unwrap();
        }
    }

    async fn assert_whole(&self, file: FileRef, blocks: &[VerifiedBlock]) {
        assert!(matches!(self.client.receipt(file.root).await, Ok(Walked::Whole(_))));
        assert!(matches!(
            self.client.verify(rand::random(), file.root).await,
            Ok(Walked::Whole(_))
        ));
        for block in blocks {
            assert_eq!(self.pull(block.id()).await.as_ref(), Ok(block));
        }
    }
}

fn names(blocks: &[VerifiedBlock], spare: u64) -> Vec<ObjectName> {
    blocks.iter().map(|it| ObjectName { id: it.id(), spare }).collect()
}

#[tokio::test]
async fn g2_whatever_a_store_vouches_for_outlasts_the_deletion_of_every_barred_name() {
    let (rig, (file, blocks)) = (Rig::start().await, file(3 << 20));
    let ids = Vec::from_iter(blocks.iter().map(VerifiedBlock::id));
    rig.put(&blocks).await;
    for list in 1..=4 {
        let barred = Vec::from_iter((0..list).flat_map(|spare| names(&blocks, spare)));
        rig.bar(list, &barred);
        match list {
            1 => rig.put(&blocks).await,
            2 => assert_eq!(rig.client.missing(&ids).await, Ok(Vec::new())),
            3 => assert!(matches!(rig.client.receipt(file.root).await, Ok(Walked::Whole(_)))),
            _ => assert!(matches!(
                rig.client.verify(rand::random(), file.root).await,
                Ok(Walked::Whole(_))
            )),
        }
        rig.delete(&names(&blocks, list - 1));
        rig.assert_whole(file, &blocks).await;
    }
    rig.bar(5, &[]);
    rig.assert_whole(file, &blocks).await;
    assert!(!rig.file_of(ids[0]).exists(), "the spare is enough");
}

#[tokio::test]
async fn a_damaged_list_bars_every_older_name_and_saves_go_on() {
    let (rig, (file, blocks)) = (Rig::start().await, file(2 << 20));
    rig.put(&blocks[1..]).await;
    rig.plant(&Bars::parts(1, &[]).next().unwrap().0, b"rot");
    rig.plant(&ended_path(0), &[]);
    rig.put(&blocks).await;
    rig.delete(&names(&blocks[1..], 0));
    rig.assert_whole(file, &blocks).await;
}

#[tokio::test]
async fn a_small_files_receipt_comes_with_its_put_and_outlasts_the_deletion_of_every_barred_name() {
    let (rig, (small, blocks), (_, large)) = (Rig::start().await, file(1000), file(200_000));
    let upload = async |block| {
        let urgency = tokio::sync::watch::channel(Due::Save).1;
        rig.client.upload(block, urgency, None, true).await.unwrap()
    };
    assert_eq!(upload(large.last().unwrap()).await, None);
    for list in 1..=2 {
        rig.bar(list, &Vec::from_iter((0..list).flat_map(|spare| names(&blocks, spare))));
        let receipt = upload(&blocks[0]).await.unwrap();
        rig.delete(&names(&blocks, list - 1));
        let walked = rig.client.receipt(small.root).await;
        assert!(matches!(walked, Ok(Walked::Whole(it)) if it == receipt));
        rig.assert_whole(small, &blocks).await;
    }
}
