// An ICE-lite SFU for one room of audio, on one UDP port. It knows nothing of Meshline.
//
// It prints its URL. POST an offer to /seats/N, with one audio section for each other seat, and it returns the answer.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

type room struct {
	api *webrtc.API
	// What each seat says.
	voices []*voice
}

// One stream, whichever connection has the seat. Listeners would drop packets whose numbers go back, as replays.
type voice struct {
	*webrtc.TrackLocalStaticRTP
	sync.Mutex
	// The seat's latest connection, and the one that the last packet came from.
	owner, source *webrtc.PeerConnection
	// The numbers of that packet, and what was added to them.
	last, shift rtp.Header
	lastAt      time.Time
}

func (v *voice) giveTo(peer *webrtc.PeerConnection) {
	v.Lock()
	defer v.Unlock()
	if v.owner != nil {
		go v.owner.Close()
	}
	v.owner = peer
}

func (v *voice) pass(from *webrtc.PeerConnection, packet *rtp.Packet) {
	v.Lock()
	defer v.Unlock()
	if from != v.owner {
		return
	}
	if from != v.source {
		v.shift.SequenceNumber = v.last.SequenceNumber + 1 - packet.SequenceNumber
		v.shift.Timestamp = v.last.Timestamp + uint32(time.Since(v.lastAt).Milliseconds()*48) - packet.Timestamp
	}
	packet.SequenceNumber += v.shift.SequenceNumber
	packet.Timestamp += v.shift.Timestamp
	// They name the sender's media section, which is not the receiver's.
	packet.Extension, packet.Extensions = false, nil
	v.source, v.last, v.lastAt = from, packet.Header, time.Now()
	v.WriteRTP(packet)
}

func main() {
	seats := flag.Int("seats", 3, "the size of the room")
	flag.Parse()

	var settings webrtc.SettingEngine
	settings.SetLite(true)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEUDPMux(webrtc.NewICEUDPMux(nil, must(net.ListenPacket("udp4", "127.0.0.1:0"))))
	r := room{api: webrtc.NewAPI(webrtc.WithSettingEngine(settings))}
	for seat := range *seats {
		opus, name := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus}, strconv.Itoa(seat)
		r.voices = append(r.voices, &voice{TrackLocalStaticRTP: must(webrtc.NewTrackLocalStaticRTP(opus, name, name))})
	}

	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Printf("http://%s\n", listener.Addr())
	http.HandleFunc("POST /seats/{seat}", func(w http.ResponseWriter, request *http.Request) {
		if answer, err := r.join(request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else {
			io.WriteString(w, answer)
		}
	})
	log.Fatal(http.Serve(listener, nil))
}

func (r room) join(request *http.Request) (string, error) {
	seat, err := strconv.Atoi(request.PathValue("seat"))
	if err != nil || seat < 0 || seat >= len(r.voices) {
		return "", errors.New("there is no such seat")
	}
	offer, err := io.ReadAll(request.Body)
	if err != nil {
		return "", err
	}
	peer := must(r.api.NewPeerConnection(webrtc.Configuration{}))
	for other, voice := range r.voices {
		if other != seat {
			must(peer.AddTrack(voice.TrackLocalStaticRTP))
		}
	}
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			r.voices[seat].pass(peer, packet)
		}
	})
	if err := answer(peer, string(offer)); err != nil {
		return "", errors.Join(err, peer.Close())
	}
	r.voices[seat].giveTo(peer)
	return peer.LocalDescription().SDP, nil
}

func answer(peer *webrtc.PeerConnection, offer string) error {
	if err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer}); err != nil {
		return err
	}
	description, err := peer.CreateAnswer(nil)
	if err != nil {
		return err
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	if err = peer.SetLocalDescription(description); err == nil {
		<-gathered
	}
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
