# Refused requests piled up in a gateway's memory

Status: fixed

**How it showed.** A tester, a model, found it. 500 requests with a picture, refused strictly in turn, took a gateway from 77 MB to 1,533 MB.

**Cause.** A frame held the future that held the error, whose traceback held that frame and the body. Cycles are collected only every two minutes.

**Fix.** The frame lets go of the future. The same requests now take it from 78 MB to 91.

**Test.** `test_a_refused_request_is_freed_without_the_collector`.
