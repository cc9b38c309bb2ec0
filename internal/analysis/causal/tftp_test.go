package causal_test

import "testing"

func TestTFTPDownloadFollowsTheUpload(t *testing.T) {
	s := newScenario()
	upload, download := s.AddScript("upload", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5000"), s.AddScript("download", "10.0.0.1").BindDatagramSocket(3, "0.0.0.0:5001")
	upload.SendDatagram(3, "10.0.0.9:69", "\x00\x02core.cfg\x00octet\x00").ReceiveDatagram(3, "10.0.0.9:7000", "\x00\x04\x00\x00")
	s.nameAccess("data", upload.SendDatagram(3, "10.0.0.9:7000", "\x00\x03\x00\x01x"))
	upload.ReceiveDatagram(3, "10.0.0.9:7000", "\x00\x04\x00\x01")
	s.nameAccess("read", download.SendDatagram(3, "10.0.0.9:69", "\x00\x01core.cfg\x00octet\x00"))
	download.ReceiveDatagram(3, "10.0.0.9:7001", "\x00\x03\x00\x01x")
	s.requireEdges(t, "data -> read timing likely")
}
