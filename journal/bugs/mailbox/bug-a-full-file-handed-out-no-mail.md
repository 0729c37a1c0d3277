# A file on a full disk handed out no mail

Status: mended

**How it showed.** In the outside check's `redb_on_a_full_disk`, something else filled the disk of a mailbox of one file. A party that then came for its 25 messages got none until there was space. Nothing was lost. The story had held at `61ee3f41`.

**Cause.** Since one file is waited for like a cell, a party must write its record before it takes any message. A cell keeps space for the records of calls that have begun. A file kept none, and refused every put.

**Fix.** The file has a reserve too, of 2 MiB in `mail.redb.reserve`, kept by the same code as a store's. When the disk fills, the reserve is deleted, and until it can be made again the file takes only the records of calls that it knows.

| option | verdict |
|---|---|
| let a party collect without its record | two runs of one party could then be handed the same messages |
| only stop taking messages sooner | no help when another program fills the disk |
| a reserve | chosen |

**What is left.** A program that goes on writing takes the reserve as well. Mail then waits for space.

**Test.** `a_file_whose_disk_another_has_filled_takes_only_the_records_of_calls_that_have_begun`, and that story.
