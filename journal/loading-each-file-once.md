# Loading each file once
