# An offline copy, a disk's image and a purge

## The problem

A copy refers to its source's blocks, so offline it needs none of them. Three promises meet there.

1. Offline, a file can be copied for a week, whether or not it is cached, and also after a start.
2. A save that was accepted commits.
3. `purge --now` deletes the blocks as soon as every workstation has reported that it needs none.

The first fix of [E19](bugs/E19-disk-put-back-past-the-retention.md) kept the second and third, and refused every such copy after any start without the hub. A review found that it had weakened the first.

## All three cannot hold

Take a laptop that shows a clip, and image its disk. In one history the laptop is only switched off. In the other it runs on, hears that the clip's project was deleted, reports, and the purge ends; then the image is put back.
Both now boot offline with the same bytes on the same hardware, so both must answer `cp` alike. Refusing breaks the first promise in the first history. Accepting breaks the second in the other, unless the purge has kept the blocks, which breaks the third.

A virtual machine that is put back with its memory is the same pair, without even the boot: its twin is a desk whose link was cut at that moment. There, refusing would end every offline copy of an uncached file.
Some hypervisors announce a restored snapshot. That was not used, as nothing here could test it.

An ordinary purge is no part of this. It begins a week after the deletion, and by then no image's anchor holds.

## Options

| Option | Verdict |
|---|---|
| Keep a purge's blocks for a week | `--now` is for footage that must go today. It would wait for an image that almost never exists |
| Refuse after every start | It refuses the commonest case, `cp shot_v1 shot_v2` after a restart, for the rarest |
| Accept always | It brings E19 back for every project that is purged at once |
| **Refuse only where it cannot be known, and a purge could strand the copy** | Chosen |

A workstation notes its anchor's identity off the data folder's disk, in its runtime or temporary folder (`holds/sighting.rs`).

| At a start, that note | So | A copy of an uncached file |
|---|---|---|
| Names the anchor | The mount was only restarted | Is accepted |
| Names another | The disk was put back | Is refused |
| Is gone, as after a boot | Nobody can know | Is accepted within one project, since a purge of that project leaves the copy nowhere to go anyway |

## What is left

After a boot without the hub, an uncached file cannot be copied to another project, or out of a snapshot.

A copy or an edit stays queued for good if its disk or its virtual machine was put back, and a `purge --now` has meanwhile taken its source. After a boot that also takes the source's having been moved to the purged project.
The first fix refused that copy, though not that edit. `status` names the cause, and deleting the file clears it.
