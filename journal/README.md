# The journal

Each page records one decision: the problem, the options with their numbers, what failed, and the wrong guesses. A page tells how things stood when it was written;
[the manual](../docs/README.md) describes today's product. [bugs/](bugs) has a page for each fault that was traced, under its id.

## Reading, and the main job

- [The baseline](baseline.md)
- [Getting bytes from a block to a program](read-path.md)
- [Reading ahead](read-ahead.md)
- [What a desk spends on each block](events-per-block.md)
- [Cold 4K in real time](cold-4k.md)
- [A room at 10 Gbit/s](ten-gigabits.md)
- [What a crowd costs a workstation](cost-of-a-crowd.md)
- [A review of the faster data path](data-path-review.md)
- [Serving at 10 Gbit/s](serving.md)
- [What eighty real machines showed](eighty-machines.md)
- [Rooms drawn from a seed](rooms.md)
- [Opening a project](opening-a-project.md)
- [Small requests: one thread answers](small-requests.md)
- [A desk that has seen millions of names](many-names.md)
- [Riding out an outage](riding-out.md)
- [One kernel inode for each open version](one-inode-per-version.md)
- [Kernels that cannot expire a name](old-kernels.md)
- [The whole morning](the-whole-morning.md)
- [The morning, finished](the-morning-finished.md), and [its machines](the-morning-machines.md)
- [What a studio spends on machines that come and go](upkeep.md)
- [Passthrough](passthrough.md)
- [Reading ahead of small frames, and a larger window](small-frames.md)
- [Every way of reading](ways-of-reading.md)
- [What a block costs in a room](cost-of-a-block.md)
- [What a room waits for](what-a-room-waits-for.md)
- [The order in which `cp -r` reads](inode-order.md)
- [Nothing grows with a sequence](long-sequences.md)
- [A reader's memory](a-readers-memory.md)
- [Our own TLS record layer, against rustls's](tls-records.md)

## Blocks and pictures

- [The block format](block-format.md)
- [Block size, and cuts by content](block-size.md)
- [Cuts that survive an edit](cuts.md)
- [Compression](compression.md)
- [The picture codec](picture-codec.md)
- [Rice codes beside Huffman's](rice-codes.md)
- [One encoding for messages and records](record-encoding.md)
- [The cache's layout](cache-layout.md)
- [How fast a picture can be decoded](decoder-roofline.md)

## The office

- [Who is in the office](office-membership.md)
- [One pull per office](one-pull-per-office.md)
- [Crossing the uplink once when machines are merely slow](crossing-once.md)
- [Passing readers on to peers](passing-on.md)
- [Who is near, and who is slow](nearness.md)
- [Placement and repair](placement-and-repair.md)
- [Repair around a working set](working-set.md)
- [Pins, warm orders and imports: who does the work](pins-and-warming.md)
- [Warming what was rendered overnight](overnight-warming.md)
- [Pinning only what a cut uses](pinning-a-cut.md)
- [Names and addresses](names-and-addresses.md)
- [Busy processors start no flood](busy-processors.md)
- [An office that has lost the hub](cut-office.md)

## The uplink, stores and the bucket

- [Sharing the uplink](sharing-the-uplink.md)
- [A noisy uplink, and holes in a room's reading](a-noisy-uplink.md)
- [Due times](due-times.md)
- [Sharing the uplink by what each program owes](debts.md)
- [When a room asks for more than the link has](overload.md)
- [Several stores](several-stores.md)
- [A real bucket](the-bucket.md)
- [Buckets that neither work nor fail](half-broken-buckets.md)
- [A commit costs what it changed](quick-receipts.md)
- [The collector](collector.md)
- [An offline copy, a disk's image and a purge](images-and-purges.md)
- [Health is progress on real work](health-is-progress.md)
- [Filling a fast uplink from the start](priming.md)
- [What a block costs the store](cost-of-the-store.md)

## Saving

- [What mature systems do about leases and base checks](leases-and-base-checks.md)
- [A save's base is what its program read](base-is-what-was-read.md)
- [A save belongs to a name](a-save-belongs-to-a-name.md)
- [Bases on disk, and markers](bases-on-disk.md)
- [Joining the steps of a save](joining-save-styles.md)
- [The corner cases of saving](corner-cases.md)
- [Slow saves that meet other people's files](slow-saves.md)
- [Silence needs proof](silence-needs-proof.md)
- [A save's content decides whether it is outdated](content-is-evidence.md)
- [One room for guesses](one-room-for-guesses.md)
- [No replacing without inspection](no-replacing-without-inspection.md)
- [One barrier for locks and markers](one-barrier.md)
- [The queue is the overlay](queue-as-overlay.md)
- [The workstation's journal: a log in front of SQLite](workstation-journal.md)
- [Staging: where a file's bytes are while it is being written](staging.md)
- [The write path: answering before the spool](write-path.md)
- [The trips and syncs of a small save](small-saves.md)
- [A write needs only a window of disk](write-window.md)
- [A full disk: room that the journal owns](full-disk.md)
- [LAN-first against store-first](lan-first.md)
- [Growing files](growing-files.md)
- [Telling watchers of colleagues' changes](watching.md)
- [Programs outlive their mount](takeover.md)
- [What a mount hands to its next process](handover.md)

## Pipelines and imports

- [Waiting for the hub](waiting-for-the-hub.md)
- [Software that lives on the drive](shared-software.md)
- [Nodes that can be thrown away](ephemeral-nodes.md)
- [Waiting for the hub in one place](waiting-in-one-place.md)
- [An import that catches up](catching-up.md)

## The hub

- [The hub's rules: keys, waits and collisions](ledger-rules.md)
- [How a hub replica stores its log and state](hub-storage.md)
- [A log-structured tree for the hub's state](hub-engine.md)
- [What gives out first at 5,000 workstations and 1 PB](hub-limits.md)
- [Finding the leader without flattening it](finding-the-leader.md)
- [The restart rule](restart-rule.md)
- [The bucket as the hub's witness](witness.md)
- [One way to recover the hub](one-way-to-recover.md)
- [Salvage in place of resending](salvage.md)
- [Listings travel inside the feed](listings-in-the-feed.md)
- [What the hub forgets](forgetting.md)
- [Replaying the log entries of earlier releases](frozen-replay.md)
- [Restoring a snapshot goes by names](restoring-a-snapshot.md)
- [Usage, quotas and search](usage.md)
- [Enrolment](enrolment.md)
- [What a revoked, replaced or expired workstation does](revoked-machines.md)
- [A leader near the bucket](leader-near-the-bucket.md)

## The console and the gateway

- [The console: true, and live](console.md)
- [Sharing a mount through Samba](samba.md)
- [A gateway with a workstation for each person](gateway.md)

## The tests

- [What each test checks](what-each-test-checks.md)
- [How the benchmarks and chaos work](lab-methods.md)
- [The lab's network](lab-network.md)
- [The simulator, and what it found](simulator.md)
- [A checker that began with no excuses](a-checker-with-no-excuses.md)
- [Planted bugs](planted-bugs.md)
- [Checking the promises on real processes](chaos.md)
- [Fuzzing](fuzzing.md)
- [An independent check of the promises](independent-check.md)
- [The promises, checked from outside](promise-check.md)
- [The promises, checked before release 1](final-check.md)
- [Testing that released data still opens](released-data.md)
- [Making the tests quick, and a good commit pass them](reliable-ci.md)

## Reviews and independent trials

The testers and reviewers in these pages are language models that had not written the code in question.

- [A review of the tests that the fixes changed](changed-tests.md)
- [Reading the code against what it relies on](review.md)
- [A second review of access](access-review.md)
- [One gate between projects](one-gate-between-projects.md)
- [Suspected faults, and what came of them](suspected-faults.md)
- [Every recovery in the manual, under load](recovering-under-load.md)
- [Trying to break growing files and `--wait-for-hub`](breaking-growing-files.md)
- [Trying to break the gateway and echoes](breaking-the-gateway-and-echoes.md)
- [Testing cuts and automatic warming](testing-cuts-and-warming.md)
- [The collector and the write window, tested together](testing-the-collector.md)
- [Testing the hub's engine, its forgetting, and usage](testing-the-hubs-engine.md)
- [Testing the witness from outside](testing-the-witness.md)
- [A second review of the changes since 9b08aa06](second-review.md)
- [An independent trial of passthrough, locks in a cut office, and offices' own stores](testing-passthrough-locks-and-stores.md)
- [Testing the takeover of a mount](testing-takeover.md)
- [Testing the cut office and pipelines](testing-office-and-pipelines.md)
- [What happens past a bound](bounds.md)
- [A review of changed tests](third-review.md)
- [A fourth review of changes to tests and to the product](fourth-review.md)
- [A review of the tests that release 2 changed](fifth-review.md), and [a second one](sixth-review.md)
- [What release 2's fixes cost](what-release-2-costs.md)

## Earlier releases

- [What each release changed](release-notes.md)
- [Upgrading from the early releases](earlier-upgrades.md)
- [Earlier figures](earlier-figures.md)
- [Measurements](measurements.md)
- [Measuring on pictures](measuring-pictures.md)
- [What the fixes since 87b3e4c cost](cost-of-correctness.md)
- [The rows and versions of each format](stored-rows.md)
