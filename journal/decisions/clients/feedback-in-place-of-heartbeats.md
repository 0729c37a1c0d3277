# Feedback in place of heartbeats

It was built in the commit "Try transport feedback in place of most heartbeats", and taken back.

## The problem

An edge challenges each libwebrtc party five times a second. With the echoes that is a tenth of an audio call's datagrams, and a tester found that a heartbeat every 2 s makes it 1.03 times cheaper.
Chromium sends 9 to 16 reports of transport feedback a second, and only while packets reach it. Their type is in the clear. So they might show that the way down works, at no cost.

## The trial

While such a report had come within 150 ms, the edge challenged once a second. Otherwise it did as before. The modelled party reported every 100 ms in which it had heard something.
Each fault struck only the way from the edge to the party, at twenty phases, in virtual time:

| fault | what is counted | heartbeats | feedback |
|---|---|---|---|
| the way is cut | the gap in ms: median; longest | 420; 500 | **500; 560** |
| it is 450 ms slower at once | packets delivered after their deadline, in all twenty | 411 | **486** |
| it grows so within 0.9 s | the same | 540 | **1,220** |
| it loses a fifth | calls whose record says so | 20 | **15** |
| it is cut for 0.8 s | the same | 20 | 20 |

## The choice

**The heartbeats stay.** A heartbeat does three things, and feedback does only the first: it shows that packets arrive, how long they take, and how many are lost. What the report says of the last two is encrypted.
The first row could be mended by counting a missing report as a missed heartbeat. The others can't, and they are a late packet and a wrong record, for a gain of 3%.
