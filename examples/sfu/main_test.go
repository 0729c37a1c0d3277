package main

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

func TestASeatsNumbersGoOnWhenAnotherConnectionTakesIt(t *testing.T) {
	opus := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}
	seat := voice{TrackLocalStaticRTP: must(webrtc.NewTrackLocalStaticRTP(opus, "0", "0"))}
	for count, first := range []uint16{30_000, 100} {
		peer, packet := must(webrtc.NewPeerConnection(webrtc.Configuration{})), rtp.Packet{}
		packet.SequenceNumber = first
		seat.giveTo(peer)
		seat.pass(peer, &packet)
		if int(packet.SequenceNumber) != count+1 {
			t.Fatalf("packet %d left as %d", count+1, packet.SequenceNumber)
		}
	}
}
